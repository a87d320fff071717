//! Runs one query over TPC-H's `lineitem`, and prints a line of JSON about it.
//!
//! `scripts/datafusion` runs this with and without a memory limit, and compares the digests.

use std::fs::File;
use std::hash::{DefaultHasher, Hasher};
use std::io::{self, Write};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use clap::{Parser, ValueEnum};
use datafusion::arrow::record_batch::RecordBatch;
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::datasource::MemTable;
use datafusion::error::{DataFusionError, Result as DataFusionResult};
use datafusion::execution::disk_manager::DiskManager;
use datafusion::execution::memory_pool::{
    FairSpillPool, MemoryPool, MemoryReservation, UnboundedMemoryPool,
};
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::physical_plan::{ExecutionPlan, execute_stream};
use datafusion::prelude::{SessionConfig, SessionContext};
use datafusion_execution::{SpillFile, SpillWriter, TempFileFactory};
use futures_util::TryStreamExt;
use futures_util::stream::BoxStream;
use keelring::{Client, Stats};
use keelring_datafusion::PoolSpill;
use rustix::fs::{Advice, fadvise};
use rustix::process::{Signal, getpid, kill_process};
use tpchgen::generators::LineItemGenerator;
use tpchgen_arrow::LineItemArrow;

/// The table is made in this many parts at once.
const PARTS: i32 = 4;

#[derive(Parser)]
struct Args {
    query: Query,
    /// TPC-H's scale factor; 1 is six million rows.
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// The engine's memory limit. Without one, it never spills.
    #[arg(long)]
    memory_mib: Option<usize>,
    /// Threads. With more than one, each operator that can spill gets a fixed share of the limit.
    #[arg(long, default_value = "1")]
    partitions: NonZeroUsize,
    /// Spill into this pool instead of the temporary directory.
    #[arg(long)]
    pool: Option<PathBuf>,
    /// Make the disk do its work: sync each spill file when it is finished, and drop it from the
    /// page cache, as a machine that is short of memory must.
    #[arg(long, conflicts_with = "pool")]
    sync: bool,
    /// Digest only so many rows of the result.
    #[arg(long, default_value_t = usize::MAX, hide_default_value = true)]
    digest_rows: usize,
    /// Stop this process with SIGSTOP once it has borrowed so many pages.
    #[arg(long, requires = "pool")]
    freeze_at_pages: Option<u64>,
    /// Stop this process with SIGSTOP once the first rows are out.
    #[arg(long)]
    freeze_at_output: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Query {
    /// The whole table, by date of shipping.
    Sort,
    /// The sums of TPC-H's first query, for each part and day.
    Aggregate,
}

impl Query {
    /// Each has a total order, so that there is just one right result.
    fn sql(self) -> &'static str {
        match self {
            Query::Sort => "SELECT * FROM lineitem ORDER BY l_shipdate, l_orderkey, l_linenumber",
            Query::Aggregate => {
                "SELECT l_partkey, l_shipdate, count(*), sum(l_quantity), sum(l_extendedprice),
                        sum(l_extendedprice * (1 - l_discount)), avg(l_discount)
                 FROM lineitem GROUP BY l_partkey, l_shipdate ORDER BY l_partkey, l_shipdate"
            }
        }
    }
}

fn main() -> Result<ExitCode> {
    let args = Args::parse();
    let table = lineitem(args.scale)?;
    let client = args.pool.as_ref().map(Client::open).transpose()?.map(Arc::new);
    let context = engine(&args, client.clone())?;
    context.register_table("lineitem", Arc::new(table))?;
    if let (Some(pages), Some(client)) = (args.freeze_at_pages, &client) {
        freeze_at(pages, client.clone());
    }

    let mut threads = tokio::runtime::Builder::new_multi_thread();
    let threads = threads.worker_threads(args.partitions.get()).enable_time().build()?;
    let (began, mut batches) = (Instant::now(), Vec::new());
    let outcome = threads.block_on(run(&context, &args, &mut batches));
    let seconds = began.elapsed().as_secs_f64();
    // The tasks of a failed query may still have spill files.
    drop(threads);

    let stats = client.as_deref().map(settled_stats).unwrap_or_default();
    let report = serde_json::json!({
        "rows": batches.iter().map(RecordBatch::num_rows).sum::<usize>(),
        "digest": format!("{:016x}", digest(&batches, args.digest_rows)?),
        "seconds": seconds,
        "spilled_bytes": outcome.as_ref().ok(),
        "pages_borrowed": stats.grabbed,
        "pages_kept": stats.held,
        "error": outcome.as_ref().err().map(ToString::to_string),
    });
    println!("{report}");
    Ok(if outcome.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn engine(args: &Args, client: Option<Arc<Client>>) -> Result<SessionContext> {
    let mut runtime = RuntimeEnvBuilder::new();
    if let Some(mib) = args.memory_mib {
        runtime = runtime.with_memory_pool(match args.partitions.get() {
            1 => Arc::new(FairSpillPool::new(mib << 20)),
            partitions => Arc::new(Shares((mib << 20) / partitions / 2, Default::default())),
        });
    }
    if let Some(client) = client {
        let spill = Arc::new(PoolSpill::new(client));
        let spill = DiskManager::builder().with_temp_file_factory(spill);
        runtime = runtime.with_disk_manager_builder(spill);
    }
    if args.sync {
        let synced = Arc::new(Synced(Arc::new(DiskManager::builder().build()?)));
        runtime = runtime
            .with_disk_manager_builder(DiskManager::builder().with_temp_file_factory(synced));
    }
    let config = SessionConfig::new().with_target_partitions(args.partitions.get());
    Ok(SessionContext::new_with_config_rt(config, runtime.build_arc()?))
}

/// A limit for each operator that can spill. In a [`FairSpillPool`], the partitions that start first
/// or merge first can take all the memory, and the others then fail wherever they would spill to.
#[derive(Debug)]
struct Shares(usize, UnboundedMemoryPool);

impl MemoryPool for Shares {
    fn name(&self) -> &str {
        "shares"
    }

    fn grow(&self, reservation: &MemoryReservation, additional: usize) {
        self.1.grow(reservation, additional);
    }

    fn shrink(&self, reservation: &MemoryReservation, by: usize) {
        self.1.shrink(reservation, by);
    }

    fn try_grow(&self, reservation: &MemoryReservation, additional: usize) -> DataFusionResult<()> {
        if reservation.consumer().can_spill() && reservation.size() + additional > self.0 {
            return Err(DataFusionError::ResourcesExhausted(format!("the limit is {self}")));
        }
        self.1.try_grow(reservation, additional)
    }

    fn reserved(&self) -> usize {
        self.1.reserved()
    }
}

impl std::fmt::Display for Shares {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} bytes for each operator", self.0)
    }
}

/// DataFusion's own files, as a factory, a file or a writer, but written through to the disk.
struct Synced<T>(T);

impl TempFileFactory for Synced<Arc<DiskManager>> {
    fn create_temp_file(&self, what: &str) -> DataFusionResult<Arc<dyn SpillFile>> {
        Ok(Arc::new(Synced(self.0.create_tmp_file(what)?)))
    }
}

impl SpillFile for Synced<Arc<dyn SpillFile>> {
    fn size(&self) -> Option<u64> {
        self.0.size()
    }

    fn read_stream(&self) -> DataFusionResult<BoxStream<'static, DataFusionResult<Bytes>>> {
        self.0.read_stream()
    }

    fn open_writer(&self) -> DataFusionResult<Box<dyn SpillWriter>> {
        let file = File::open(self.0.path().expect("a file on disk has a path"))?;
        Ok(Box::new(Synced((self.0.open_writer()?, file))))
    }
}

impl Write for Synced<(Box<dyn SpillWriter>, File)> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.0.flush()
    }
}

impl SpillWriter for Synced<(Box<dyn SpillWriter>, File)> {
    fn finish(&mut self) -> DataFusionResult<()> {
        let (writer, file) = &mut self.0;
        writer.finish()?;
        file.sync_data()?;
        Ok(fadvise(file, 0, None, Advice::DontNeed).map_err(io::Error::from)?)
    }
}

/// Runs the query, and says how many bytes it spilled. Rows that came before an error are kept.
async fn run(context: &SessionContext, args: &Args, into: &mut Vec<RecordBatch>) -> Result<usize> {
    let plan = context.sql(args.query.sql()).await?.create_physical_plan().await?;
    let mut batches = execute_stream(plan.clone(), context.task_ctx())?;
    while let Some(batch) = batches.try_next().await? {
        if args.freeze_at_output && into.is_empty() {
            freeze();
        }
        into.push(batch);
    }
    Ok(spilled_bytes(&*plan))
}

fn spilled_bytes(plan: &dyn ExecutionPlan) -> usize {
    let own = plan.metrics().and_then(|metrics| metrics.spilled_bytes()).unwrap_or(0);
    own + plan.children().into_iter().map(|child| spilled_bytes(&**child)).sum::<usize>()
}

/// The table, in memory that the limit does not count, so that making it is not timed.
fn lineitem(scale: f64) -> Result<MemTable> {
    let part = |part| LineItemArrow::new(LineItemGenerator::new(scale, part, PARTS)).collect();
    let parts: Result<Vec<Vec<_>>, _> = std::thread::scope(|scope| {
        let makers: Vec<_> = (1..=PARTS).map(|n| scope.spawn(move || part(n))).collect();
        makers.into_iter().map(|maker| maker.join().expect("the generator is sound")).collect()
    });
    Ok(MemTable::try_new(LineItemArrow::schema_ref(), vec![parts?.concat()])?)
}

/// A hash of every value of the first rows, in order, however they are cut into batches.
fn digest(batches: &[RecordBatch], mut rows_left: usize) -> Result<u64> {
    let mut hasher = DefaultHasher::new();
    for batch in batches {
        let batch = batch.slice(0, batch.num_rows().min(rows_left));
        rows_left -= batch.num_rows();
        let fields = batch.columns().iter().map(|c| SortField::new(c.data_type().clone()));
        let rows = RowConverter::new(fields.collect())?.convert_columns(batch.columns())?;
        rows.iter().for_each(|row| hasher.write(row.data()));
    }
    Ok(hasher.finish())
}

/// The client's figures, once they show the pages that have been dropped.
fn settled_stats(client: &Client) -> Stats {
    // Each server's lost lease fails one flush.
    while let Err(keelring::Error::LeaseLost { .. }) = client.flush(Duration::from_secs(10)) {}
    client.stats()
}

fn freeze_at(pages: u64, client: Arc<Client>) {
    std::thread::spawn(move || {
        while client.stats().grabbed < pages {
            std::thread::sleep(Duration::from_millis(1));
        }
        freeze();
    });
}

fn freeze() {
    kill_process(getpid(), Signal::STOP).expect("a process may signal itself");
}
