// Usage: javascript_client.cjs BUCKET FUNCTION [ARGUMENT...]
// Calls FUNCTION with the default settings of the AWS SDK for JavaScript v3, which NODE_PATH locates.
const assert = require("node:assert/strict");
const { createHash } = require("node:crypto");
const fs = require("node:fs");
const path = require("node:path");
const { pipeline } = require("node:stream/promises");

const { S3, GetObjectCommand, PutObjectCommand, UploadPartCommand, paginateListObjectsV2 } = require("@aws-sdk/client-s3");
const { Upload } = require("@aws-sdk/lib-storage");
const { createPresignedPost } = require("@aws-sdk/s3-presigned-post");
const { getSignedUrl } = require("@aws-sdk/s3-request-presigner");

const client = new S3({ endpoint: process.env.AWS_ENDPOINT_URL });
const [Bucket, functionName, ...functionArguments] = process.argv.slice(2);

async function listKeys(Prefix) {
  const keys = [];
  for await (const page of paginateListObjectsV2({ client, pageSize: 2 }, { Bucket, Prefix })) {
    keys.push(...(page.Contents ?? []).map((entry) => entry.Key));
  }
  return keys;
}

async function expectObject(Key, expected) {
  const { Body } = await client.getObject({ Bucket, Key });
  assert.equal(await Body.transformToString(), expected);
}

async function sendPresignedPut(command, body, expectedStatus = 200) {
  const response = await fetch(await getSignedUrl(client, command), { method: "PUT", body });
  assert.equal(response.status, expectedStatus, await response.text());
  return response;
}

async function usePresignedObject() {
  const object = { Bucket, Key: "presigned/a b+é" };
  await sendPresignedPut(new PutObjectCommand(object), "photo");
  assert.equal(await (await fetch(await getSignedUrl(client, new GetObjectCommand(object)))).text(), "photo");

  const ChecksumSHA256 = createHash("sha256").update("signed").digest("base64");
  await sendPresignedPut(new PutObjectCommand({ ...object, ChecksumSHA256 }), "signed");
  await sendPresignedPut(new PutObjectCommand({ ...object, ChecksumSHA256 }), "altered", 400);
  await expectObject(object.Key, "signed");
}

async function usePresignedPart(ChecksumAlgorithm) {
  const upload = { Bucket, Key: "parts" };
  upload.UploadId = (await client.createMultipartUpload({ ...upload, ChecksumAlgorithm })).UploadId;
  const response = await sendPresignedPut(new UploadPartCommand({ ...upload, PartNumber: 1 }), "video");
  await client.completeMultipartUpload({ ...upload, MultipartUpload: { Parts: [{ PartNumber: 1, ETag: response.headers.get("ETag") }] } });
  await expectObject(upload.Key, "video");
}

async function usePresignedForm() {
  const { url, fields } = await createPresignedPost(client, { Bucket, Key: "form/${filename}" });
  const body = new FormData();
  Object.entries(fields).forEach(([name, value]) => body.append(name, value));
  body.append("file", new Blob(["form content"]), "a.jpg");
  const response = await fetch(url, { method: "POST", body });
  assert.equal(response.status, 204, await response.text());
  await expectObject("form/a.jpg", "form content");
}

const functions = {
  createBucket: () => client.createBucket({ Bucket }),

  async deleteBucket() {
    await client.deleteObjects({ Bucket, Delete: { Objects: (await listKeys()).map((Key) => ({ Key })) } });
    await client.deleteBucket({ Bucket });
  },

  async uploadTree(directory, prefix) {
    for (const name of fs.readdirSync(directory, { recursive: true })) {
      const filePath = path.join(directory, name);
      if (fs.statSync(filePath).isFile()) {
        await new Upload({ client, params: { Bucket, Key: `${prefix}/${name}`, Body: fs.createReadStream(filePath) } }).done();
      }
    }
  },

  async downloadTree(prefix, directory) {
    for (const Key of await listKeys(`${prefix}/`)) {
      const filePath = path.join(directory, Key.slice(prefix.length));
      fs.mkdirSync(path.dirname(filePath), { recursive: true });
      await pipeline((await client.getObject({ Bucket, Key })).Body, fs.createWriteStream(filePath));
    }
  },

  async useFeatures() {
    await usePresignedObject();
    await usePresignedPart();
    await usePresignedPart("SHA256");
    await usePresignedForm();
  },
};

functions[functionName](...functionArguments);
