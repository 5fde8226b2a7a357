// Copies the directory "source" through a bucket to "restored", and uploads with a presigned URL and a form.
import assert from "node:assert/strict";
import fs from "node:fs";
import path from "node:path";
import { S3, PutObjectCommand, paginateListObjectsV2 } from "@aws-sdk/client-s3";
import { Upload } from "@aws-sdk/lib-storage";
import { createPresignedPost } from "@aws-sdk/s3-presigned-post";
import { getSignedUrl } from "@aws-sdk/s3-request-presigner";

const Bucket = "javascript";
const client = new S3({ endpoint: process.env.AWS_ENDPOINT_URL });

await client.createBucket({ Bucket });
for (const name of fs.readdirSync("source", { recursive: true }).filter(path.extname)) {
  const params = { Bucket, Key: `restored/${name}`, Body: fs.createReadStream(`source/${name}`) };
  await (name.endsWith(".mp4") ? new Upload({ client, params }).done() : client.putObject(params));
}
const Objects = [{ Key: "presigned" }, { Key: "form" }];
for await (const page of paginateListObjectsV2({ client, pageSize: 3 }, { Bucket })) {
  for (const { Key } of page.Contents) {
    fs.mkdirSync(path.dirname(Key), { recursive: true });
    fs.writeFileSync(Key, await (await client.getObject({ Bucket, Key })).Body.transformToByteArray());
    Objects.push({ Key });
  }
}

const url = await getSignedUrl(client, new PutObjectCommand({ Bucket, Key: "presigned", Metadata: { camera: "test" } }));
assert.equal((await fetch(url, { method: "PUT", body: "content" })).status, 200);
const post = await createPresignedPost(client, { Bucket, Key: "form", Fields: { "x-amz-meta-camera": "test" } });
const form = new FormData();
Object.entries(post.fields).forEach(([name, value]) => form.append(name, value));
form.append("file", new Blob(["content"]));
assert.equal((await fetch(post.url, { method: "POST", body: form })).status, 204);
for (const Key of ["presigned", "form"]) {
  const object = await client.getObject({ Bucket, Key });
  assert.deepEqual([await object.Body.transformToString(), object.Metadata], ["content", { camera: "test" }]);
}

await client.deleteObjects({ Bucket, Delete: { Objects } });
await client.deleteBucket({ Bucket });
