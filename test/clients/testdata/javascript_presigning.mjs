// Uses presigned URLs of versions 2 and 3 of the JavaScript SDK, and a form of version 2, as a browser does.
import assert from "node:assert/strict";
import crypto from "node:crypto";
import { S3, GetObjectCommand, PutObjectCommand } from "@aws-sdk/client-s3";
import { getSignedUrl } from "@aws-sdk/s3-request-presigner";
import AWS from "aws-sdk";

const Bucket = "presigning";
const Key = "a b+c/é(1)*.jpg";
const endpoint = process.env.AWS_ENDPOINT_URL;
const clientV2 = new AWS.S3({ endpoint, s3ForcePathStyle: true, signatureVersion: "v4" });
const clientV3 = new S3({ endpoint });
const presigners = [
  {
    signPut: (parameters) => clientV2.getSignedUrlPromise("putObject", parameters),
    signGet: (parameters) => clientV2.getSignedUrlPromise("getObject", parameters),
  },
  {
    signPut: (parameters) => getSignedUrl(clientV3, new PutObjectCommand(parameters)),
    signGet: (parameters) => getSignedUrl(clientV3, new GetObjectCommand(parameters)),
  },
];

async function expectStatus(expected, url, options) {
  const response = await fetch(url, options);
  assert.equal(response.status, expected, `${url}: ${await response.text()}`);
  return response;
}

await clientV3.createBucket({ Bucket });
const ContentMD5 = crypto.createHash("md5").update("content").digest("base64");
for (const { signPut, signGet } of presigners) {
  const putUrl = await signPut({
    Bucket, Key, ContentMD5, ContentType: "image/jpeg", ContentDisposition: "inline",
    ACL: "private", StorageClass: "STANDARD", Metadata: { Camera: "a  \tb" },
  });
  const headers = { "Content-MD5": ContentMD5, "Content-Type": "image/jpeg", "Content-Disposition": "inline" };
  await expectStatus(400, putUrl, { method: "PUT", body: "altered", headers });
  await expectStatus(403, putUrl, { method: "PUT", body: "content", headers: { ...headers, "x-amz-meta-camera": "other" } });
  await expectStatus(200, putUrl, { method: "PUT", body: "content", headers });
  const response = await expectStatus(200, await signGet({ Bucket, Key, ResponseContentDisposition: 'attachment; filename="a b"' }));
  assert.deepEqual(
    ["Content-Type", "Content-Disposition", "x-amz-meta-camera"].map((name) => response.headers.get(name)),
    ["image/jpeg", 'attachment; filename="a b"', "a  \tb"],
  );
}

// Version 2 has these headers in the query, so the browser need not send them.
const url = await presigners[0].signPut({ Bucket, Key, ContentMD5, ContentType: "image/png", CacheControl: "no-store" });
await expectStatus(200, url, { method: "PUT", body: "content" });
const object = await clientV2.headObject({ Bucket, Key }).promise();
assert.deepEqual([object.ContentType, object.CacheControl], ["image/png", "no-store"]);

const post = clientV2.createPresignedPost({ Bucket, Fields: { key: Key, acl: "private" } });
const form = new FormData();
Object.entries(post.fields).forEach(([name, value]) => form.append(name, value));
form.append("file", new Blob(["content"]));
await expectStatus(204, post.url, { method: "POST", body: form });

await clientV2.deleteObjects({ Bucket, Delete: { Objects: [{ Key }] } }).promise();
await clientV2.deleteBucket({ Bucket }).promise();
