# 684. The guides, from installed packages

A fresh clone of 4499dddb was installed in three ways, each of which took 3 to 5 minutes on four busy cores.

| Installed by | What then worked as its guide says |
|---|---|
| Each of the three | `up`, `status`, `doctor`, `health`, `limit`, `server rack`, `drain` and `remove`, `audit`, and a sort in `scratch` |
| `scripts/package` and `apt install` | The C++ examples, linked both ways; the blocking Rust examples, from a new crate; `apt purge` |
| `pip install git+file://...` | The Python examples; `top` at 80 columns; an overflow; Ctrl-C; Dask's scheduler and workers; `spark-submit` with the guide's four settings |
| `cargo install --git` | Only the first row was tried. |

**One command failed badly.** From a shallow clone, `pip install git+file://...` made git 2.47 start fetches within fetches, hundreds of them, and failed after 12 minutes.
The guide now gives the path for a checkout, and the URL only for a remote repository. The Debian package now recommends the programs that `scratch` runs.

DataFusion's guide, the container, Kubernetes and Grafana were not tried.
