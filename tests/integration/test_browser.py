"""In Chromium, a page on another origin uploads and shows a photo and seeks in an archived video.

It does so directly, by the bucket's host name, and through packaging/nginx.example.conf.
"""

import contextlib
import http.server
import json
import os
import queue
import random
import signal
import subprocess
import threading
import urllib.parse
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from support.archival import BLOCK_SIZE, run_job, upload_blocks
from support.cluster import DEFAULT_TIMEOUT_S, REPOSITORY_DIRECTORY, Cluster, wait_until
from support.delivery import create_policy, format_request
from support.monitoring import get_address
from support.raw_http import NO_RESPONSE, Response, send_to_address
from support.storage import list_blocks

BUCKET = "media"
VIDEO_PATH = f"/{BUCKET}/public/video.webm"
NGINX_PORT = 6080
VIDEO_WIDTH, VIDEO_HEIGHT, VIDEO_SECONDS = 640, 360, 60
SEEK_S = 50
COLORS = {"path": [200, 30, 30], "host": [30, 200, 30], "nginx": [30, 30, 200]}


def encode_video(path: Path) -> bytes:
    """Each second has one frame: noise, below a bar with the luma 16 + 3 * second."""
    generator = random.Random(1)
    bar_bytes, luma_bytes = 32 * VIDEO_WIDTH, VIDEO_WIDTH * VIDEO_HEIGHT
    frames = b"".join(
        bytes([16 + 3 * second]) * bar_bytes
        + generator.randbytes(luma_bytes - bar_bytes)
        + b"\x80" * (luma_bytes // 2)
        for second in range(VIDEO_SECONDS)
    )
    options = "--codec=vp8 --passes=1 --rt --cpu-used=16 --kf-max-dist=0 --min-q=0 --max-q=8"
    size = [f"--width={VIDEO_WIDTH}", f"--height={VIDEO_HEIGHT}"]
    command = ["vpxenc", "--quiet", "--i420", "--fps=1/1", *size, *options.split()]
    subprocess.run([*command, "-o", str(path), "-"], input=frames, check=True)
    return path.read_bytes()


@contextlib.contextmanager
def run_process_group(command: list[str], log_path: Path) -> Iterator[None]:
    with open(log_path, "w") as log:
        process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
    try:
        yield
    finally:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def fetch_through_nginx(
    cluster: Cluster, target: str, headers: dict[str, str] | None = None
) -> Response:
    request = format_request("GET", target, headers)
    return send_to_address((cluster.host, NGINX_PORT), request, DEFAULT_TIMEOUT_S)


@contextlib.contextmanager
def run_nginx(cluster: Cluster, directory: Path) -> Iterator[None]:
    recipe = (REPOSITORY_DIRECTORY / "packaging/nginx.example.conf").read_text()
    recipe = recipe.replace("/var/cache/nginx-stripeline", str(directory / "cache"))
    recipe = recipe.replace("127.0.0.1:9000", "%s:%d" % get_address(cluster, "gateway0"))
    recipe = recipe.replace("8080", f"{cluster.host}:{NGINX_PORT}")
    kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    paths = "".join(f"{kind}_temp_path {directory / kind};" for kind in kinds)
    user = "user root;" if os.geteuid() == 0 else ""
    (directory / "nginx.conf").write_text(
        f"{user} daemon off; pid {directory}/nginx.pid; events {{}}\n"
        f"http {{ access_log off; {paths}\n{recipe} }}"
    )
    command = ["/usr/sbin/nginx", "-e", "stderr", "-c", str(directory / "nginx.conf")]
    with run_process_group(command, directory / "nginx.log"):
        wait_until(lambda: fetch_through_nginx(cluster, "/").status_code != NO_RESPONSE, "nginx")
        yield


class PageServer(http.server.ThreadingHTTPServer):
    """Serves browser_page.html and its routes, and receives its results."""

    def __init__(self, host: str) -> None:
        super().__init__((host, 0), PageHandler)
        self.origin = f"http://{host}:{self.server_address[1]}"
        self.routes: dict[str, Any] = {}
        self.results: queue.Queue[Any] = queue.Queue()

    def server_bind(self) -> None:
        """Unlike the base class, does not resolve its address."""
        self.socket.bind(self.server_address)
        self.server_address = self.socket.getsockname()


class PageHandler(http.server.BaseHTTPRequestHandler):
    server: PageServer

    def do_GET(self) -> None:
        page = Path(__file__).with_name("browser_page.html").read_text()
        self.send_text(json.dumps(self.server.routes) if self.path == "/routes.json" else page)

    def do_POST(self) -> None:
        self.server.results.put(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
        self.send_text("")

    def send_text(self, text: str) -> None:
        self.send_response(200)
        self.send_header("Content-Type", "text/html")
        self.end_headers()
        self.wfile.write(text.encode())


def run_page(cluster: Cluster, server: PageServer, directory: Path) -> Any:
    command = [
        *"chromium --headless --disable-gpu --disable-quic --no-first-run".split(),
        "--no-proxy-server",
        *"--disable-background-networking --disable-component-update --disable-sync".split(),
        *(["--no-sandbox"] if os.geteuid() == 0 else []),
        f"--host-resolver-rules=MAP *.localhost {cluster.host}, MAP * ~NOTFOUND, "
        f"EXCLUDE {cluster.host}",
        f"--user-data-dir={directory / 'chromium'}",
        server.origin,
    ]
    threading.Thread(target=server.serve_forever, daemon=True).start()
    try:
        with run_process_group(command, directory / "chromium.log"):
            return server.results.get(timeout=DEFAULT_TIMEOUT_S)
    finally:
        server.shutdown()


def describe_routes(cluster: Cluster) -> dict[str, Any]:
    uploader = cluster.create_s3_client(key=cluster.run_json("key", "create", "--allow", "put"))
    host, port = get_address(cluster, "gateway0")
    bucket_urls = {
        "path": f"http://{host}:{port}/{BUCKET}/",
        "host": f"http://{BUCKET}.localhost:{port}/",
        "nginx": f"http://{host}:{NGINX_PORT}/{BUCKET}/",
    }
    image_type = {"Content-Type": "image/png"}
    return {
        name: {
            "bucket_url": url,
            "color": COLORS[name],
            "form_fields": uploader.generate_presigned_post(
                BUCKET,
                f"public/{name} é/${{filename}}",
                Fields=dict(image_type),
                Conditions=[image_type, ["content-length-range", 1, 10_000]],
            )["fields"],
            "put_url": uploader.generate_presigned_url(
                "put_object", {"Bucket": BUCKET, "Key": f"put/{name}", "ContentType": "image/png"}
            ),
            "photo_url": url + urllib.parse.quote(f"public/{name} é/photo.png"),
            "video_url": f"{url}public/video.webm",
            "seek_s": SEEK_S + 0.5,
        }
        for name, url in bucket_urls.items()
    }


def test_page_uploads_shows_and_seeks(create_cluster, tmp_path: Path) -> None:
    settings = '[cluster]\nmax_block_size = "256KiB"'
    cluster = create_cluster(
        rack_count=5, meta_group_count=1, pack_objects=False, settings=settings
    )
    s3 = cluster.create_s3_client()
    s3.create_bucket(Bucket=BUCKET)
    video = encode_video(tmp_path / "video.webm")
    s3.put_object(Bucket=BUCKET, Key="public/video.webm", Body=video, ContentType="video/webm")
    upload_blocks(cluster, [BLOCK_SIZE] * (-len(list_blocks(cluster)) % 10), BUCKET)
    run_job(cluster)
    assert all(block.get("stripe") for block in list_blocks(cluster))
    s3.put_object(Bucket=BUCKET, Key="private", Body=b"secret")
    s3.put_object(Bucket=BUCKET, Key="public/empty", Body=b"")
    s3.put_bucket_policy(Bucket=BUCKET, Policy=create_policy(BUCKET, "public/*"))

    with PageServer(cluster.host) as server, run_nginx(cluster, tmp_path):
        rule = {
            "AllowedOrigins": [server.origin],
            "AllowedMethods": ["GET", "PUT", "POST"],
            "AllowedHeaders": ["*"],
            "ExposeHeaders": ["ETag"],
        }
        s3.put_bucket_cors(Bucket=BUCKET, CORSConfiguration={"CORSRules": [rule]})
        server.routes = describe_routes(cluster)
        results = run_page(cluster, server, tmp_path)

        first, second = (fetch_through_nginx(cluster, VIDEO_PATH) for _ in range(2))
        assert first.body == second.body == video
        assert first.headers["x-amz-request-id"] == second.headers["x-amz-request-id"]
        tail = fetch_through_nginx(cluster, VIDEO_PATH, {"Range": "bytes=5000000-"})
        assert (tail.status_code, tail.body) == (206, video[5_000_000:])
        assert fetch_through_nginx(cluster, f"/{BUCKET}/public/empty").status_code == 200
        signed = s3.generate_presigned_url("get_object", {"Bucket": BUCKET, "Key": "private"})
        refusal = fetch_through_nginx(cluster, f"/{BUCKET}/private?{signed.partition('?')[2]}")
        assert "not signed" in refusal.get_element("Message")

    for name, color in COLORS.items():
        result = results[name]
        assert isinstance(result, dict), f"{name}: {result}"
        # The neighboring frames differ by 3.5.
        assert all(abs(value - 3 * SEEK_S * 255 / 219) < 2 for value in result.pop("video_pixel"))
        assert result == {
            "form_status": 204,
            "oversized_form_status": 400,
            "put_etag": s3.head_object(Bucket=BUCKET, Key=f"public/{name} é/photo.png")["ETag"],
            "listing_status": 403,
            "private_status": 403,
            "photo_pixel": color,
        }
