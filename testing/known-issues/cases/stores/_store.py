"""A stand-in for an object store's Hadoop client, and Spark jobs that overflow to it."""

import subprocess

import _spark
from _spark import PYSPARK

# `store://bucket/PATH` is the local PATH. Hadoop's own code finds, makes and caches the client.
# As S3A does, it is named by `fs.SCHEME.impl`, takes its key when it is made, and checks that only in a request.
STORE = r"""
import java.io.*;
import java.net.URI;
import java.nio.file.*;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.*;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.util.Progressable;
import org.apache.hadoop.fs.permission.FsPermission;

public class Store extends RawLocalFileSystem {
    private static final java.nio.file.Path DIR = Paths.get(System.getenv("STORE_DIR"));
    private String key;

    @Override public URI getUri() { return URI.create("store://bucket"); }
    @Override public String getScheme() { return "store"; }

    @Override public void initialize(URI uri, Configuration conf) throws IOException {
        super.initialize(uri, conf);
        key = conf.get("fs.store.key", "");
        note("made");
    }

    @Override public void close() throws IOException { note("closed"); super.close(); }

    @Override public FSDataInputStream open(Path path, int size) throws IOException {
        request("get", path);
        return super.open(path, size);
    }

    @Override public FSDataOutputStream create(Path path, boolean over, int size, short copies, long block,
            Progressable p) throws IOException {
        request("put", path);
        return super.create(path, over, size, copies, block, p);
    }

    @Override public FSDataOutputStream create(Path path, FsPermission mode, boolean over, int size, short copies,
            long block, Progressable p) throws IOException {
        return create(path, over, size, copies, block, p);
    }

    private void request(String verb, Path path) throws IOException {
        note(verb);
        while (Files.exists(DIR.resolve("silent"))) {
            try { Thread.sleep(100); } catch (InterruptedException e) { throw new InterruptedIOException(); }
        }
        if (!key.equals("secret")) throw new AccessDeniedException(path.toString(), null, "403, no key");
    }

    private static void note(String what) throws IOException {
        Files.writeString(DIR.resolve("notes"), what + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
}
"""


def build_store(pool):
    """Gives the jar, and the settings that name its class."""
    (pool.dir / "Store.java").write_text(STORE)
    subprocess.run(["javac", "-proc:none", "-cp", f"{PYSPARK}/jars/*", "Store.java"], cwd=pool.dir, check=True)
    subprocess.run(["jar", "cf", "store.jar", "Store.class"], cwd=pool.dir, check=True)
    return pool.dir / "store.jar", {"spark.hadoop.fs.store.impl": "Store"}


def on_class_path(*jars):
    return dict.fromkeys(["spark.driver.extraClassPath", "spark.executor.extraClassPath"], ":".join(map(str, jars)))


def notes(pool):
    file = pool.dir / "notes"
    return file.read_text().split() if file.exists() else []


NEWEST_PLACES = """
def newest_places(spark):
    return list(places(spark).values())[-1]
"""


class Job(_spark.Job):
    """Its settings must say where the plug-in's jar is."""

    def __init__(self, pool, settings: dict, code: str) -> None:
        pool.env["STORE_DIR"] = str(pool.dir)
        settings = {"spark.jars": None, "spark.executorEnv.STORE_DIR": pool.dir} | settings
        super().__init__(pool, settings, NEWEST_PLACES + code)

    def executors_said(self) -> str:
        return "".join(it.read_text(errors="replace") for it in (self.pool.dir / "home").glob("work/*/*/stderr"))


def full_pool(pool):
    """Starts the pool, with no room for Spark."""
    pool.start(("--seats", 64))
    pool.run("limit", "4KiB", "--client", "spark-*", check=True)
