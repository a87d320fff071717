// The examples in the documentation include this expression. It starts a small pool inside the
// example's own process, and yields what keeps the pool running, the pool, and its file.
{
    let (running, pool, pool_file) = include!("node.rs");
    ((keelring_harness::Warden::start(&pool), running), pool, pool_file)
}
