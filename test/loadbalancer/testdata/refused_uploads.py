"""Alternates refused and valid PUTs on one boto3 client without retries."""

import os
import sys

import boto3

bucket = sys.argv[1]
client = boto3.client("s3")
for index, size in enumerate([10, 100_000, 3_000_000] * 10):
    key = f"key{index}"
    body = os.urandom(size)
    try:
        client.put_object(Bucket="absent-bucket", Key=key, Body=body)
        sys.exit(f"the PUT of {key} to an absent bucket succeeded")
    except client.exceptions.NoSuchBucket:
        pass
    client.put_object(Bucket=bucket, Key=key, Body=body)
    assert client.get_object(Bucket=bucket, Key=key)["Body"].read() == body
    try:
        client.put_object(Bucket=bucket, Key=key, Body=body, Metadata={"caption": "x" * 34_000})
        sys.exit(f"the PUT of {key} with an oversized head succeeded")
    except client.exceptions.ClientError:
        pass
    client.put_object(Bucket=bucket, Key=key, Body=body)
