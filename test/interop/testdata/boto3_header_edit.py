"""Sets Cache-Control with boto3's managed copy. Usage: boto3_header_edit.py BUCKET KEY VALUE"""

import sys

import boto3

bucket, key, value = sys.argv[1:]
boto3.client("s3").copy({"Bucket": bucket, "Key": key}, bucket, key, ExtraArgs={"MetadataDirective": "REPLACE", "CacheControl": value})
