// The examples in the documentation include this expression. It starts a small pool inside the
// example's own process, and yields what keeps the pool running, the pool, and its file.
include!("node.rs")
