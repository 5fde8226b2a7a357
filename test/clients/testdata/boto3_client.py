"""Copies the directory "source" through a bucket to "restored", and resumes an upload with a presigned URL."""

import datetime
import os
import pathlib
import urllib.error
import urllib.request

import boto3
import botocore.config

BUCKET = "boto3"
endpoint_url = os.environ["AWS_ENDPOINT_URL"]
client = boto3.client("s3", endpoint_url=endpoint_url)
bucket = boto3.resource("s3", endpoint_url=endpoint_url).Bucket(BUCKET)

client.create_bucket(Bucket=BUCKET)
for path in pathlib.Path("source").rglob("*.*"):
    key = str(path.relative_to("source"))
    client.upload_file(str(path), BUCKET, "original/" + key, ExtraArgs={"Metadata": {"camera": "test"}})
    client.copy({"Bucket": BUCKET, "Key": "original/" + key}, BUCKET, "restored/" + key)
    assert client.head_object(Bucket=BUCKET, Key="original/" + key)["Metadata"] == {"camera": "test"}
for summary in bucket.objects.filter(Prefix="restored/").page_size(3):
    pathlib.Path(summary.key).parent.mkdir(parents=True, exist_ok=True)
    client.download_file(BUCKET, summary.key, summary.key)

client.create_multipart_upload(Bucket=BUCKET, Key="resumed")
(listed_upload,) = client.list_multipart_uploads(Bucket=BUCKET)["Uploads"]
upload = {"Bucket": BUCKET, "Key": listed_upload["Key"], "UploadId": listed_upload["UploadId"]}
presigner = boto3.client("s3", endpoint_url=endpoint_url, config=botocore.config.Config(signature_version="s3v4"))
url = presigner.generate_presigned_url("upload_part", Params={**upload, "PartNumber": 1})
urllib.request.urlopen(urllib.request.Request(url, data=b"content", method="PUT"))
parts = [{"PartNumber": part["PartNumber"], "ETag": part["ETag"]} for part in client.list_parts(**upload)["Parts"]]
client.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
assert client.get_object(Bucket=BUCKET, Key="resumed")["Body"].read() == b"content"

client.put_object(Bucket=BUCKET, Key="spaced", Body=b"content", Metadata={"note": "a \t b"}, ChecksumAlgorithm="SHA512")
assert client.head_object(Bucket=BUCKET, Key="spaced")["Metadata"] == {"note": "a \t b"}
version_2_presigner = boto3.client("s3", endpoint_url=endpoint_url, region_name="us-east-1")
try:
    urllib.request.urlopen(
        urllib.request.Request(
            version_2_presigner.generate_presigned_url("put_object", Params={"Bucket": BUCKET, "Key": "refused"}), method="PUT"
        )
    )
    raise AssertionError("a URL with Signature Version 2 was accepted")
except urllib.error.HTTPError as error:
    assert error.code == 400 and b"s3v4" in error.read()

bucket.objects.all().delete()
bucket.delete()

client.create_bucket(Bucket="boto3-locked", ObjectLockEnabledForBucket=True)
retain_until = datetime.datetime(2130, 1, 1, tzinfo=datetime.UTC)
locked = {"Bucket": "boto3-locked", "Key": "locked"}
stored = client.put_object(**locked, Body=b"content", ObjectLockMode="COMPLIANCE", ObjectLockRetainUntilDate=retain_until)
assert client.get_object_retention(**locked)["Retention"] == {"Mode": "COMPLIANCE", "RetainUntilDate": retain_until}
deletion = client.delete_objects(Bucket="boto3-locked", Delete={"Objects": [{"Key": "locked", "VersionId": stored["VersionId"]}]})
assert [failure["Code"] for failure in deletion["Errors"]] == ["AccessDenied"]
