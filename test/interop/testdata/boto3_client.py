"""Usage: boto3_client.py BUCKET FUNCTION [ARGUMENT...]. Calls FUNCTION with boto3's default settings."""

import io
import os
import sys
from pathlib import Path

import awscrt.auth
import awscrt.http
import awscrt.s3
import boto3
import urllib3
from botocore.exceptions import ClientError

client = boto3.client("s3")
bucket = sys.argv[1]


def expect_equal(actual, expected):
    assert actual == expected, f"got {actual!r:.300}, expected {expected!r:.300}"


def expect_error(code, operation, **arguments):
    try:
        operation(**{"Bucket": bucket, **arguments})
    except ClientError as error:
        expect_equal(error.response["Error"]["Code"], code)
    else:
        raise AssertionError(f"{operation.__name__} succeeded, expected {code}")


def read_object(key):
    return client.get_object(Bucket=bucket, Key=key)["Body"].read()


def list_keys(prefix=""):
    pages = client.get_paginator("list_objects_v2").paginate(Bucket=bucket, Prefix=prefix, MaxKeys=2)
    return [entry["Key"] for page in pages for entry in page.get("Contents", [])]


def create_bucket(acl=None):
    for _ in range(2):
        client.create_bucket(Bucket=bucket, **({"ACL": acl} if acl else {}))


def delete_bucket():
    client.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": key} for key in list_keys()]})
    client.delete_bucket(Bucket=bucket)


def upload_tree(directory, prefix):
    for path in filter(Path.is_file, Path(directory).rglob("*")):
        key = f"{prefix}/{path.relative_to(directory)}"
        client.upload_file(str(path), bucket, key)
        client.put_object_tagging(Bucket=bucket, Key=key, Tagging={"TagSet": [{"Key": "tree", "Value": prefix}]})


def download_tree(prefix, directory):
    for key in list_keys(prefix + "/"):
        path = Path(directory, key.removeprefix(prefix + "/"))
        path.parent.mkdir(parents=True, exist_ok=True)
        client.download_file(bucket, key, str(path))
        expect_equal(client.get_object_tagging(Bucket=bucket, Key=key)["TagSet"], [{"Key": "tree", "Value": prefix}])


def use_objects():
    key = "odd/\r\x01 +é"
    client.put_object(Bucket=bucket, Key=key, Body=io.BytesIO(), Metadata={"album": "summer"}, ContentEncoding="gzip")
    head = client.head_object(Bucket=bucket, Key=key)
    expect_equal((head["Metadata"], head["ContentEncoding"]), ({"album": "summer"}, "gzip"))
    expect_equal(list_keys("odd/"), [key])
    expect_error("PreconditionFailed", client.put_object, Key=key, Body=b"content", IfNoneMatch="*")
    expect_error("NotImplemented", client.put_object, Key=key, Body=b"content", ServerSideEncryption="aws:kms")
    client.put_object_acl(Bucket=bucket, Key=key, ACL="public-read")
    policy = client.get_object_acl(Bucket=bucket, Key=key)
    expect_equal([grant["Grantee"]["Type"] for grant in policy["Grants"]], ["CanonicalUser", "Group"])
    client.put_object_acl(Bucket=bucket, Key=key, AccessControlPolicy={name: policy[name] for name in ("Owner", "Grants")})
    client.delete_object(Bucket=bucket, Key=key)
    expect_error("NoSuchKey", client.get_object, Key=key)


def use_unusual_headers():
    disposition = "inline; filename=9.41\u202fAM.png"
    client.put_object(Bucket=bucket, Key="headers", Body=b"content", ContentDisposition=disposition)
    head = client.head_object(Bucket=bucket, Key="headers")
    expect_equal(head["ContentDisposition"].encode("latin-1").decode(), disposition)
    client.put_object(Bucket=bucket, Key="headers", Body=b"content", Metadata={f"m{index}": "v" for index in range(300)})

    def add_headers(request, **_):
        request.headers["Cookie"] = "a=b;c=d"
        request.headers["Date"] = ""  # botocore then signs a Date that ends in -0000, and no x-amz-date.

    client.meta.events.register("before-sign.s3", add_headers)
    client.delete_object(Bucket=bucket, Key="headers")
    client.meta.events.unregister("before-sign.s3", add_headers)


def reuse_connection():
    def put_without_retry(body):
        response = client.put_object(Bucket=bucket, Key="reused", Body=body)
        expect_equal((response["ResponseMetadata"]["RetryAttempts"], read_object("reused")), (0, body))

    put_without_retry(b"")
    for size in (0, 10, 200_000, 2_000_000):
        expect_error("NoSuchBucket", client.put_object, Bucket="missing", Key="refused", Body=bytes(size))
        put_without_retry(b"content")


def use_multipart_upload():
    upload = {"Bucket": bucket, "Key": "parts"}
    upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
    part = client.upload_part(**upload, PartNumber=1, Body=b"content")
    expect_equal(client.list_parts(**upload)["Parts"][0]["ETag"], part["ETag"])
    parts = [{"PartNumber": 1, "ETag": part["ETag"], "ChecksumCRC32": part["ChecksumCRC32"]}]
    client.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    expect_equal(read_object("parts"), b"content")


def use_presigned_requests():
    def send_request(operation, method, parameters, **options):
        url = client.generate_presigned_url(operation, {"Bucket": bucket, **parameters})
        response = urllib3.request(method, url, **options)
        assert response.status == 200, f"{method} {url}: status {response.status}: {response.data}"
        return response

    key = "presigned/a b+é"
    send_request("put_object", "PUT", {"Key": key, "ContentType": "image/png", "Metadata": {"a": "1"}},
                 body=b"content", headers={"Content-Type": "image/png", "x-amz-meta-a": "1"})
    response = send_request("get_object", "GET", {"Key": key, "ResponseContentDisposition": 'attachment; filename="a b"'})
    expect_equal((response.data, response.headers["Content-Disposition"]), (b"content", 'attachment; filename="a b"'))
    send_request("list_objects", "GET", {"Prefix": "presigned/"})

    post = client.generate_presigned_post(bucket, "form/${filename}")
    response = urllib3.request("POST", post["url"], fields={**post["fields"], "file": ("a.jpg", b"form content")})
    expect_equal((response.status, response.data), (204, b""))
    expect_equal(read_object("form/a.jpg"), b"form content")


def download_empty_object_with_crt():
    """The CRT's first request has a range. It accepts the 416 only with <ActualObjectSize>0</ActualObjectSize>."""
    client.put_object(Bucket=bucket, Key="empty", Body=b"")
    url = urllib3.util.parse_url(client.meta.endpoint_url)
    if url.scheme != "http":
        return
    credentials = awscrt.auth.AwsCredentialsProvider.new_static(os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"])
    crt_client = awscrt.s3.S3Client(
        region="us-east-1", tls_mode=awscrt.s3.S3RequestTlsMode.DISABLED, throughput_target_gbps=1,
        signing_config=awscrt.s3.create_default_s3_signing_config(region="us-east-1", credential_provider=credentials))
    request = awscrt.http.HttpRequest("GET", f"/{bucket}/empty", awscrt.http.HttpHeaders([("Host", url.netloc)]))
    crt_client.make_request(type=awscrt.s3.S3RequestType.GET_OBJECT, request=request).finished_future.result(60)


def use_features():
    download_empty_object_with_crt()
    use_objects()
    use_unusual_headers()
    reuse_connection()
    use_multipart_upload()
    use_presigned_requests()
    rules = [{"AllowedOrigins": ["*"], "AllowedMethods": ["GET"]}]
    client.put_bucket_cors(Bucket=bucket, CORSConfiguration={"CORSRules": rules})
    expect_equal(client.get_bucket_cors(Bucket=bucket)["CORSRules"], rules)


if __name__ == "__main__":
    globals()[sys.argv[2]](*sys.argv[3:])
