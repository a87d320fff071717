import java.util.concurrent.CompletableFuture;
import org.apache.spark.TaskContext;
import org.apache.spark.memory.MemoryConsumer;
import org.apache.spark.memory.MemoryMode;
import org.apache.spark.memory.TaskMemoryManager;

/** Stands for an operator that cannot spill. A query calls it through `reflect`. */
public class Hog extends MemoryConsumer {
  private Hog(TaskMemoryManager memory) {
    super(memory, MemoryMode.ON_HEAP);
  }

  /** Takes all the memory that the task can get, perhaps on another thread, gives it back, and says how much that was. */
  public static String take(boolean isApart, long row) {
    Hog hog = new Hog(TaskContext.get().taskMemoryManager());
    long all = 1L << 40;
    long got = isApart ? CompletableFuture.supplyAsync(() -> hog.acquireMemory(all)).join() : hog.acquireMemory(all);
    hog.freeMemory(got);
    return Long.toString(got);
  }

  @Override
  public long spill(long size, MemoryConsumer trigger) {
    return 0;
  }
}
