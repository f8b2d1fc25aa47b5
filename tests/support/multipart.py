"""Multipart uploads whose completion a test sends itself."""

from support.raw_s3 import RawS3Client


def prepare_completion(client: RawS3Client, path: str, body: bytes) -> tuple[str, str, bytes]:
    """Uploads `body` as the only part. Returns the method, target and body of the completion."""
    upload_id = client.send_checked("POST", f"{path}?uploads").get_element("UploadId")
    target = f"{path}?uploadId={upload_id}"
    etag = client.send_checked("PUT", f"{target}&partNumber=1", body).headers["etag"]
    part = f"<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
    return "POST", target, f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>".encode()
