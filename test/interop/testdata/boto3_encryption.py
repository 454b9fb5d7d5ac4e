"""Runs one phase of the test of server-side encryption. Arguments: bucket, phase."""

import base64
import hashlib
import itertools
import os
import random
import sys
import time
import zlib

import boto3
import botocore.config
import botocore.exceptions
import urllib3

bucket_name, phase = sys.argv[1:]
s3 = boto3.client("s3", config=botocore.config.Config(signature_version="s3v4", retries={"total_max_attempts": 1}))
http = urllib3.PoolManager(ca_certs=os.environ["SSL_CERT_FILE"])
MIB = 1 << 20
FIRST_KEY, SECOND_KEY = b"first-customer-key-of-32-bytes-!", b"second-customer-key-of-32-bytes!"
# The sizes surround the limits of a package, a small body, an inline body and a pack, before and after encryption.
SIZES = [0, 1, 65504, 65505, 65536, 65537, 300000, MIB - 512, MIB - 511, MIB, 9 * MIB + 1]


def generate_body(name, size, marker=b"plaintext-marker"):
    return (marker + random.Random(name).randbytes(size))[:size]


def make_key_arguments(key, prefix=""):
    """States the MD5, because boto3 does not encode the key of GetObjectAttributes and ListParts by itself."""
    names = [f"{prefix}SSECustomer{name}" for name in ["Algorithm", "Key", "KeyMD5"]]
    return dict(zip(names, make_key_headers(key).values())) if key else {}


def encode_base64(data):
    return base64.b64encode(data).decode()


def make_key_headers(key):
    prefix = "x-amz-server-side-encryption-customer-"
    return {prefix + "algorithm": "AES256", prefix + "key": encode_base64(key), prefix + "key-MD5": encode_base64(hashlib.md5(key).digest())}


def call_operation(operation, name, key=None, **arguments):
    return getattr(s3, operation)(Bucket=bucket_name, Key=name, **make_key_arguments(key), **arguments)


def expect_error(expected_code, function, *arguments, **keywords):
    try:
        function(*arguments, **keywords)
    except botocore.exceptions.ClientError as error:
        assert error.response["Error"]["Code"] == expected_code, error
    else:
        raise AssertionError(f"{arguments} succeeded, expected {expected_code}")


def copy_object(source, source_key, name, key, **arguments):
    return call_operation("copy_object", name, key, CopySource=f"{bucket_name}/{source}", **make_key_arguments(source_key, "CopySource"), **arguments)


def expect_object(name, key, expected, **arguments):
    response = call_operation("get_object", name, key, ChecksumMode="ENABLED", **arguments)  # boto3 verifies the checksum.
    assert response["Body"].read() == expected, (name, arguments)
    assert response.get("SSECustomerKeyMD5") == (key and encode_base64(hashlib.md5(key).digest())), response
    assert response.get("ServerSideEncryption") == ("AES256" if phase == "use_features" and not key else None), response  # Only that deployment encrypts at rest.
    return response


def upload_parts(name, key, bodies, **arguments):
    upload_id = call_operation("create_multipart_upload", name, key, **arguments)["UploadId"]
    parts = []
    for index, body in enumerate(bodies):
        response = call_operation("upload_part", name, key, UploadId=upload_id, PartNumber=2 * index + 1, Body=body)
        parts.append({"PartNumber": 2 * index + 1, "ETag": response["ETag"], "ChecksumCRC32": response["ChecksumCRC32"]})
    return {"UploadId": upload_id, "MultipartUpload": {"Parts": parts}}


def copy_in_parts(source, source_key, name, key, ranges):
    upload_id = call_operation("create_multipart_upload", name, key, ChecksumAlgorithm="CRC32")["UploadId"]
    parts = []
    for number, (first, last) in enumerate(ranges, 1):
        result = call_operation("upload_part_copy", name, key, UploadId=upload_id, PartNumber=number, CopySource=f"{bucket_name}/{source}",
                                CopySourceRange=f"bytes={first}-{last}", **make_key_arguments(source_key, "CopySource"))["CopyPartResult"]
        parts.append({"PartNumber": number, "ETag": result["ETag"], "ChecksumCRC32": result["ChecksumCRC32"]})
    call_operation("complete_multipart_upload", name, key, UploadId=upload_id, MultipartUpload={"Parts": parts})


def check_sizes():
    for size in SIZES:
        name, body = f"sizes/{size:08}", generate_body(size, size)
        response = call_operation("put_object", name, FIRST_KEY, Body=body, ChecksumAlgorithm="SHA256")
        assert response["ChecksumSHA256"] == encode_base64(hashlib.sha256(body).digest()), response
        assert size == 0 or hashlib.md5(body).hexdigest() not in response["ETag"], response
        assert expect_object(name, FIRST_KEY, body)["ChecksumSHA256"] == response["ChecksumSHA256"]
        assert call_operation("head_object", name, FIRST_KEY)["ContentLength"] == size
        for first, last in [(0, 0), (size - 1, size - 1), (size // 2, size), (65535, 65536), (65536, 131071)]:
            if 0 <= first < size:
                expect_object(name, FIRST_KEY, body[first:last + 1], Range=f"bytes={first}-{last}")
        expect_error("InvalidRange", call_operation, "get_object", name, FIRST_KEY, Range=f"bytes={size}-")
    assert [listed["Size"] for listed in s3.list_objects_v2(Bucket=bucket_name, Prefix="sizes/")["Contents"]] == SIZES
    assert [listed["Size"] for listed in s3.list_object_versions(Bucket=bucket_name, Prefix="sizes/")["Versions"]] == SIZES


def check_refusals():
    call_operation("put_object", "secret", FIRST_KEY, Body=b"content", ContentMD5=encode_base64(hashlib.md5(b"content").digest()))
    call_operation("put_object", "plain", Body=b"content", ServerSideEncryption="AES256")
    expect_error("BadDigest", call_operation, "put_object", "secret", FIRST_KEY, Body=b"other", ContentMD5=encode_base64(bytes(16)))
    expect_error("BadDigest", call_operation, "put_object", "secret", FIRST_KEY, Body=b"other", ChecksumCRC32="AAAAAA==")
    for name, key, expected_code in [("secret", None, "InvalidRequest"), ("secret", SECOND_KEY, "InvalidArgument"), ("plain", FIRST_KEY, "InvalidRequest")]:
        expect_error(expected_code, call_operation, "get_object", name, key)
        expect_error("400", call_operation, "head_object", name, key)
        expect_error(expected_code, call_operation, "get_object_attributes", name, key, ObjectAttributes=["ETag"])
        expect_error(expected_code, copy_object, name, key, "copy", None)
        expect_error(expected_code, copy_object, name, key, name, key, MetadataDirective="REPLACE")
    expect_error("InvalidArgument", call_operation, "put_object", "secret", FIRST_KEY, ServerSideEncryption="AES256")
    expect_error("NotImplemented", call_operation, "put_object", "secret", ServerSideEncryption="aws:kms")
    expect_object("secret", FIRST_KEY, b"content")
    expect_object("plain", None, b"content")


def check_copies():
    body = generate_body("copied", 2 * MIB)
    call_operation("put_object", "copied", Body=body, Metadata={"color": "red"}, Tagging="kind=photo")
    for source_key, key in [(None, FIRST_KEY), (FIRST_KEY, SECOND_KEY), (SECOND_KEY, SECOND_KEY), (SECOND_KEY, None)]:
        for name in ["copy", "copied"]:
            result = copy_object("copied", source_key, name, key)["CopyObjectResult"]
            assert result["ChecksumCRC32"] == encode_base64(zlib.crc32(body).to_bytes(4, "big")), result
            response = expect_object(name, key, body)
            assert (response["Metadata"], response["TagCount"], response["ETag"]) == ({"color": "red"}, 1, result["ETag"]), response
        copy_object("copy", key, "copy", key, MetadataDirective="REPLACE", Metadata={"color": "blue"})
        assert expect_object("copy", key, body)["Metadata"] == {"color": "blue"}
    assert hashlib.md5(body).hexdigest() in response["ETag"], response


def check_multipart():
    bodies = [generate_body(size, size) for size in [5 * MIB, 5 * MIB + 7, 100]]
    body = b"".join(bodies)
    for arguments in [{}, {"ChecksumAlgorithm": "CRC32"}, {"ChecksumAlgorithm": "CRC32", "ChecksumType": "FULL_OBJECT"}]:
        completion = upload_parts("parts", FIRST_KEY, bodies, **arguments)
        for key, expected_code in [(None, "InvalidRequest"), (SECOND_KEY, "InvalidArgument")]:
            expect_error(expected_code, call_operation, "upload_part", "parts", key, UploadId=completion["UploadId"], PartNumber=1, Body=b"other")
        needed_key = FIRST_KEY if arguments else None
        if needed_key:
            expect_error("InvalidRequest", call_operation, "complete_multipart_upload", "parts", **completion)
        assert [part["Size"] for part in call_operation("list_parts", "parts", needed_key, UploadId=completion["UploadId"])["Parts"]] == list(map(len, bodies))
        result, repeated = [call_operation("complete_multipart_upload", "parts", needed_key, **completion) for _ in range(2)]
        assert result.get("ChecksumCRC32") == repeated.get("ChecksumCRC32") == expect_object("parts", FIRST_KEY, body).get("ChecksumCRC32")
        expect_object("parts", FIRST_KEY, bodies[1], PartNumber=2)
        expect_object("parts", FIRST_KEY, body[5 * MIB - 3:-50], Range=f"bytes={5 * MIB - 3}-{len(body) - 51}")
    assert result["ChecksumCRC32"] == encode_base64(zlib.crc32(body).to_bytes(4, "big")), result
    attributes = call_operation("get_object_attributes", "parts", FIRST_KEY, ObjectAttributes=["ObjectSize", "ObjectParts"])
    assert [attributes["ObjectSize"], *(part["Size"] for part in attributes["ObjectParts"]["Parts"])] == [len(body), *map(len, bodies)], attributes
    copy_in_parts("parts", FIRST_KEY, "parts", SECOND_KEY, [(0, 6 * MIB), (6 * MIB + 1, len(body) - 1)])
    expect_object("parts", SECOND_KEY, body)
    copy_in_parts("parts", SECOND_KEY, "copy", None, [(6 * MIB - 9, 7 * MIB)])
    expect_object("copy", None, body[6 * MIB - 9:7 * MIB + 1])
    expect_error("EntityTooSmall", call_operation, "complete_multipart_upload", "short", **upload_parts("short", FIRST_KEY, [bodies[0][1:], b"end"]))


def check_browser_requests():
    headers, body = make_key_headers(FIRST_KEY), generate_body("form", 200000)
    form = s3.generate_presigned_post(bucket_name, "form", Fields=dict(headers), Conditions=[{name: value} for name, value in headers.items()])
    assert http.request("POST", form["url"], fields={**form["fields"], "file": ("name", body)}).status == 204
    expect_object("form", FIRST_KEY, body)
    refusal = http.request("POST", form["url"], fields={**form["fields"], **make_key_headers(SECOND_KEY), "file": ("name", body)})
    assert refusal.status == 403 and not any(encode_base64(key).encode() in refusal.data for key in [FIRST_KEY, SECOND_KEY]), refusal.data
    parameters = {"Bucket": bucket_name, "Key": "presigned", **make_key_arguments(FIRST_KEY)}
    assert http.request("PUT", s3.generate_presigned_url("put_object", dict(parameters)), headers=headers, body=body).status == 200
    assert http.request("GET", s3.generate_presigned_url("get_object", dict(parameters)), headers=headers).data == body


def check_bucket_configuration():
    def put_rule(**rule):
        s3.put_bucket_encryption(Bucket=bucket_name, ServerSideEncryptionConfiguration={"Rules": [rule]})

    def get_rule():
        return s3.get_bucket_encryption(Bucket=bucket_name)["ServerSideEncryptionConfiguration"]["Rules"][0]

    default = {"ApplyServerSideEncryptionByDefault": {"SSEAlgorithm": "AES256"}, "BucketKeyEnabled": False}
    blocking = {**default, "BucketKeyEnabled": True, "BlockedEncryptionTypes": {"EncryptionType": ["SSE-C"]}}
    assert get_rule() == default
    expect_error("NotImplemented", put_rule, ApplyServerSideEncryptionByDefault={"SSEAlgorithm": "aws:kms"})
    put_rule(**blocking)
    assert get_rule() == blocking
    for operation in ["put_object", "create_multipart_upload"]:
        expect_error("AccessDenied", call_operation, operation, "secret", FIRST_KEY)
    expect_object("secret", FIRST_KEY, b"content")
    s3.delete_bucket_encryption(Bucket=bucket_name)
    assert get_rule() == default


def create_bucket():
    s3.create_bucket(Bucket=bucket_name)
    if bucket_name.endswith("versioned"):
        s3.put_bucket_versioning(Bucket=bucket_name, VersioningConfiguration={"Status": "Enabled"})
    elif bucket_name.endswith("suspended"):
        s3.put_bucket_versioning(Bucket=bucket_name, VersioningConfiguration={"Status": "Suspended"})


def use_features():
    create_bucket()
    for check in [check_sizes, check_refusals, check_copies, check_multipart, check_browser_requests, check_bucket_configuration]:
        check()
    if bucket_name.endswith("versioned"):
        first_id = call_operation("put_object", "rotated", FIRST_KEY, Body=b"content")["VersionId"]
        copy_object("rotated", FIRST_KEY, "rotated", SECOND_KEY)
        expect_object("rotated", SECOND_KEY, b"content")
        expect_object("rotated", FIRST_KEY, b"content", VersionId=first_id)


OUTAGE_SIZES = {"small": 1000, "inline": 300000, "large": 6 * MIB}
PULLED_OBJECTS = [(f"pulled/{index}", generate_body(index, 100000)) for index in range(40)]


def generate_outage_objects(group, generation):
    marker = b"" if (group, generation) == ("superseded", 3) else b"plaintext-marker"  # Only that upload has no key.
    return [(f"{group}/{name}", generate_body(f"{group}{name}{generation}", size, marker)) for name, size in OUTAGE_SIZES.items()]


def upload_group(group, generation, key):
    for name, body in generate_outage_objects(group, generation):
        if len(body) > 5 * MIB:
            call_operation("complete_multipart_upload", name, key, **upload_parts(name, key, [body[:5 * MIB], body[5 * MIB:]], ChecksumAlgorithm="CRC32"))
        else:
            call_operation("put_object", name, key, Body=body)


def replicate():
    create_bucket()
    for group in ["edited", "tagged", "deleted"]:
        upload_group(group, 1, FIRST_KEY)


def change_old_primary():
    for group in ["edited", "added", "superseded"]:
        upload_group(group, 2, SECOND_KEY)
    for name, body in PULLED_OBJECTS:
        call_operation("put_object", name, SECOND_KEY, Body=body)
    for name, _ in generate_outage_objects("tagged", 1):
        call_operation("put_object_tagging", name, Tagging={"TagSet": [{"Key": "site", "Value": "a"}]})


def change_new_primary():
    for name, body in generate_outage_objects("edited", 1):
        expect_error("InvalidRequest", copy_object, name, None, name, None, MetadataDirective="REPLACE")
        expect_error("SlowDown", copy_object, name, FIRST_KEY, name, SECOND_KEY)
        expect_error("SlowDown", copy_object, name, FIRST_KEY, name, None, MetadataDirective="REPLACE")
        expect_error("SlowDown", copy_in_parts, name, FIRST_KEY, name, SECOND_KEY, [(0, len(body) - 1)])
        copy_object(name, FIRST_KEY, name, FIRST_KEY, MetadataDirective="REPLACE", Metadata={"site": "b"})
        expect_object(name, FIRST_KEY, body)
    upload_group("superseded", 3, None)
    upload_group("promoted", 3, FIRST_KEY)
    for name, _ in generate_outage_objects("promoted", 3):  # An upload of the active epoch has settled its key.
        copy_object(name, FIRST_KEY, name, SECOND_KEY)
    for name, _ in generate_outage_objects("deleted", 1):
        call_operation("delete_object", name)


def check_pulled():
    """Reads the backlog until a read has pulled its object. A pull may miss its deadline, and the key is then absent."""
    deadline = time.monotonic() + 60
    for name, body in itertools.cycle(reversed(PULLED_OBJECTS)):
        assert time.monotonic() < deadline, "no read has pulled its object"
        try:
            if expect_object(name, SECOND_KEY, body)["ResponseMetadata"]["HTTPHeaders"].get("x-epochstore-pulled") == "true":
                return
        except botocore.exceptions.ClientError as error:
            assert error.response["Error"]["Code"] in ["NoSuchKey", "SlowDown", "ServiceUnavailable"], error


def check_drained():
    for group, generation, key in [("added", 2, SECOND_KEY), ("superseded", 3, None), ("promoted", 3, SECOND_KEY)]:
        for name, body in generate_outage_objects(group, generation):
            expect_object(name, key, body)
    for name, body in generate_outage_objects("edited", 2):
        assert expect_object(name, SECOND_KEY, body)["Metadata"] == {"site": "b"}, name
    for name, body in generate_outage_objects("tagged", 1):
        assert expect_object(name, FIRST_KEY, body)["TagCount"] == 1, name


def check_restored():
    for name, body in generate_outage_objects("superseded", 2):
        expect_object(f"restored/{name}", SECOND_KEY, body)
    for name, body in generate_outage_objects("deleted", 1):
        expect_object(name, FIRST_KEY, body)


globals()[phase]()
