import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.HashPartitioner;
import org.apache.spark.Partitioner;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaSparkContext;
import scala.Product;
import scala.Tuple1;
import scala.Tuple2;

/** Pairs of runs of one map task, each with what must become of the second run. It needs local mode. */
public class Pairs {
  /** `UNPROVEN` marks the same rows that are refused, since nothing proves them the same. */
  private enum Verdict { ADMITTED, REFUSED, UNPROVEN }

  public record Pair(String name, String verdict, JavaPairRDD<Object, Object> shuffle) {}

  private static final List<Supplier<Stream<Tuple2<Object, Object>>>> SOURCES = new ArrayList<>();
  private static final List<Pair> PAIRS = new ArrayList<>();
  private static JavaSparkContext spark;
  private static volatile boolean isSecondRun;

  public static void beginSecondRuns() { isSecondRun = true; }

  public static List<Pair> all(JavaSparkContext context) {
    spark = context;
    differ("numbers", 1, 2);
    differ("an int and a long", 1, 1L);
    differ("a letter and its code", 'a', 97);
    differ("null and minus zero", null, -0.0);
    differ("null and the least long", null, Long.MIN_VALUE);
    differ("zero and an empty list", 0, List.of());
    differ("a text and its bytes", "a", new byte[] {'a'});
    differ("halves of surrogate pairs", "\ud83d", "\ud83e");
    differ("long texts' starts", "a" + "c".repeat(200_000), "b" + "c".repeat(200_000));
    differ("long texts' ends", "c".repeat(250_000) + "a", "c".repeat(250_000) + "b");
    differ("booleans", new boolean[] {true, true}, new boolean[] {true, false});
    differ("bytes", new byte[] {1, 2}, new byte[] {1, 3});
    differ("shorts", new short[] {1, 0}, new short[] {1, Short.MIN_VALUE});
    differ("chars", new char[] {1, 0}, new char[] {1, 0x8000});
    differ("ints", new int[] {1, 0}, new int[] {1, Integer.MIN_VALUE});
    differ("longs", new long[] {1, 0}, new long[] {1, Long.MIN_VALUE});
    differ("floats", new float[] {1, 2}, new float[] {1, -2});
    differ("doubles", new double[] {1, 2}, new double[] {1, -2});
    differ("arrays of the same bytes", new int[2], new long[1]);
    differ("an array's order", new String[] {"a", "b"}, new String[] {"b", "a"});
    differ("a list's order", List.of(1, 2), List.of(2, 1));
    differ("a list's nesting", List.of(List.of(1), List.of(2, 3)), List.of(List.of(1, 2), List.of(3)));
    differ("deep lists", nest(1, 9), nest(2, 9));
    differ("sets of one sum", new HashSet<>(List.of(1, 4)), new HashSet<>(List.of(2, 3)));
    differ("an ordered set's order", new LinkedHashSet<>(List.of(1, 2)), new LinkedHashSet<>(List.of(2, 1)));
    differ("a tuple's order", new Tuple2<>(1, 2), new Tuple2<>(2, 1));
    differ("case classes of one short name", new Credit(), new Debit());
    differ("a field that is inherited from Scala", new Dice(1), new Dice(2));
    differ("linked objects", chain(1), chain(2));
    add("a row twice", Verdict.REFUSED, hashed(values(() -> run(List.of(1, 1, 2), List.of(2, 3, 3)))));
    add("swapped values", Verdict.REFUSED, hashed(rows(() -> Stream.of(row(0, run(1, 2)), row(2, run(2, 1))))));
    add("keys that are placed by their address", Verdict.REFUSED,
        hashed(rows(() -> IntStream.range(0, 100).mapToObj(id -> row(new Tuple1<>(new int[] {id}), id)))));
    add("a lot that falls otherwise for the writer", Verdict.REFUSED, values(() -> List.of(1)).partitionBy(new Own(true)));
    add("such a lot after a combine", Verdict.REFUSED, firsts(values(() -> List.of(1)), new Own(true)));
    add("a salted combine", Verdict.REFUSED, firsts(swapped(() -> 1, () -> 2), new InTurn()));
    add("other rows for a job's partitioner", Verdict.REFUSED, values(() -> List.of(run(1, 2))).partitionBy(new Own(false)));
    add("other combined rows for it", Verdict.REFUSED, firsts(values(() -> List.of(run(1, 2))), new Own(false)));

    match("equal arrays", new double[] {1, Double.NaN}, new double[] {1, Double.NaN});
    match("lists of two classes", Arrays.asList(1, 2), new ArrayList<>(List.of(1, 2)));
    match("a specialized tuple and its copy by Kryo", new scala.Tuple2$mcII$sp(1, 2), new Tuple2<>(1, 2));
    match("a hash set's order", new HashSet<>(List.of(0, 16)), new HashSet<>(List.of(16, 0)));
    match("equal deep lists", nest(1, 9), nest(1, 9));
    match("equal linked objects", chain(1), chain(1));
    match("very many references to one array", references(1), references(1));
    differ("what follows those references", references(1), references(2));
    add("rows in another order", Verdict.ADMITTED, hashed(swapped(() -> 1, () -> "a")));
    add("objects in another order", Verdict.ADMITTED, hashed(swapped(() -> 1, () -> chain(1))));
    add("a job's partitioner", Verdict.ADMITTED, swapped(() -> 1, () -> 2).partitionBy(new Own(false)));
    add("a sum for a job's partitioner", Verdict.ADMITTED,
        swapped(() -> 1, () -> 2).reduceByKey(new Own(false), (one, other) -> (int) one + (int) other));
    Partitioner two = new HashPartitioner(2);
    add("combined short vectors", Verdict.ADMITTED, firsts(swapped(() -> new double[9], () -> new double[8]), two));

    add("combined long vectors", Verdict.UNPROVEN, firsts(swapped(() -> new double[9000], () -> new double[8000]), two));
    add("a combine to another result for a job's partitioner", Verdict.UNPROVEN, firsts(swapped(() -> 1, () -> 2), new Own(false)));
    add("combined objects", Verdict.UNPROVEN, firsts(swapped(() -> chain(1), () -> chain(2)), two));
    add("a set of objects without hashCode", Verdict.UNPROVEN, hashed(values(() -> List.of(new HashSet<>(chain(1))))));
    return PAIRS;
  }

  /** Caches an RDD that cannot tell its dependencies, because its file is missing. */
  public static Object cacheBroken(JavaSparkContext spark, String missing) {
    return spark.textFile(missing).repartition(2).cache();
  }

  private static void add(String name, Verdict verdict, JavaPairRDD<Object, Object> shuffle) {
    PAIRS.add(new Pair(name, verdict.name(), shuffle));
  }

  private static void differ(String name, Object first, Object second) {
    add(name, Verdict.REFUSED, hashed(rows(() -> Stream.of(row(0, run(first, second))))));
  }

  private static void match(String name, Object first, Object second) {
    add(name, Verdict.ADMITTED, hashed(rows(() -> Stream.of(row(0, run(first, second))))));
  }

  private static <T> T run(T first, T second) { return isSecondRun ? second : first; }

  private static Tuple2<Object, Object> row(Object key, Object value) { return new Tuple2<>(key, value); }

  /** The task gets only a number, so that nothing but the shuffle serializes the rows. */
  private static JavaPairRDD<Object, Object> rows(Supplier<Stream<Tuple2<Object, Object>>> source) {
    int number = SOURCES.size();
    SOURCES.add(source);
    return spark.parallelize(List.of(number), 1).flatMapToPair(it -> SOURCES.get(it).get().iterator());
  }

  private static JavaPairRDD<Object, Object> values(Supplier<List<?>> source) {
    return rows(() -> source.get().stream().map(value -> row(0, value)));
  }

  private static JavaPairRDD<Object, Object> swapped(Supplier<Object> one, Supplier<Object> other) {
    return values(() -> List.of(run(one, other).get(), run(other, one).get()));
  }

  private static JavaPairRDD<Object, Object> hashed(JavaPairRDD<Object, Object> rows) {
    return rows.partitionBy(new HashPartitioner(2));
  }

  private static JavaPairRDD<Object, Object> firsts(JavaPairRDD<Object, Object> rows, Partitioner partitioner) {
    return rows.reduceByKey(partitioner, (first, second) -> first);
  }

  private static Object nest(Object item, int depth) { return depth == 0 ? item : List.of(nest(item, depth - 1)); }

  /** These are a few megabytes to a serializer, and eight petabytes to whoever follows each reference. */
  private static Object references(int last) {
    return List.of(Collections.nCopies(100_000, Collections.nCopies(100_000, new double[100_000])), last);
  }

  private static List<Link> chain(int start) {
    List<Link> links = new ArrayList<>();
    for (int at = 0; at < 30; at++) links.add(new Link(start + at, at == 0 ? null : links.get(at - 1)));
    return links;
  }

  /** Each object can be serialized only once. */
  private static class Link implements Serializable {
    private final int value;
    private final Link previous;
    private transient boolean isUsedUp;

    Link(int value, Link previous) {
      this.value = value;
      this.previous = previous;
    }

    private void writeObject(ObjectOutputStream out) throws IOException {
      if (isUsedUp) throw new IOException("a link was serialized twice");
      isUsedUp = true;
      out.defaultWriteObject();
    }
  }

  /** An unlucky one draws lots that all fall alike, but for those of Spark's writer in the second run. */
  private static class Own extends Partitioner {
    private final boolean isUnlucky;

    Own(boolean isUnlucky) { this.isUnlucky = isUnlucky; }

    public int numPartitions() { return 2; }

    public int getPartition(Object key) {
      boolean isForWriter = !new Throwable().getStackTrace()[1].getClassName().contains("keelring");
      return isUnlucky && isForWriter && isSecondRun ? 1 : 0;
    }
  }

  private static class InTurn extends Partitioner {
    private int calls;

    public int numPartitions() { return 2; }
    public int getPartition(Object key) { return calls++ % 2; }
  }

  private interface CaseClass extends Product, Serializable {
    default int productArity() { return 0; }
    default Object productElement(int place) { throw new IndexOutOfBoundsException(); }
    default boolean canEqual(Object other) { return true; }
  }

  private static class Credit implements CaseClass {}

  private static class Debit implements CaseClass {}

  private static class Dice extends scala.util.Random implements CaseClass {
    Dice(int seed) { super(seed); }
  }
}
