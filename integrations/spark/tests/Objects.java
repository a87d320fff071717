import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.spark.HashPartitioner;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import scala.Product;
import scala.Tuple2;

/** A job's own class. As with one that drains a buffer, each object can be serialized only once. */
public class Objects implements Serializable {
  private double value;
  private transient boolean isUsedUp;

  private void writeObject(ObjectOutputStream out) throws IOException {
    if (isUsedUp) throw new IOException("an object was serialized twice");
    isUsedUp = true;
    out.defaultWriteObject();
  }

  /** Each run gives a hundred keys in another order, and perhaps with other values. */
  public static JavaRDD<Integer> shuffle(JavaSparkContext spark, boolean drawsLots) {
    return spark.parallelize(List.of(0), 1).flatMapToPair(unused -> {
      List<Tuple2<Integer, Objects>> rows = new ArrayList<>();
      for (int key = 0; key < 100; key++) {
        Objects object = new Objects();
        object.value = drawsLots ? Math.random() : key;
        rows.add(new Tuple2<>(key, object));
      }
      Collections.shuffle(rows);
      return rows.iterator();
    }).partitionBy(new HashPartitioner(2)).keys();
  }

  /** Only an original of this class can be serialized. */
  private static class Original implements Serializable {
    private transient String source = "a file";

    private void writeObject(ObjectOutputStream out) throws IOException {
      out.writeInt(source.length());
    }
  }

  public static long countOriginals(JavaSparkContext spark) {
    return spark.parallelize(List.of(0, 1), 1).map(unused -> new Original()).repartition(2).count();
  }

  /** As a case class does, this shows none of the fields of its body. */
  private static class Count implements Product, Serializable {
    private double sum = Math.random();

    public int productArity() { return 0; }
    public Object productElement(int place) { throw new IndexOutOfBoundsException(); }
    public boolean canEqual(Object other) { return true; }
  }

  /** Each run has other counts. */
  public static JavaRDD<Integer> counts(JavaSparkContext spark) {
    return spark.parallelize(List.of(0, 1), 1).mapToPair(key -> new Tuple2<>(key, new Count()))
        .partitionBy(new HashPartitioner(2)).keys();
  }

  /** Each run combines the same vectors, to another result, as sums in another order do. */
  public static JavaRDD<Integer> vectors(JavaSparkContext spark) {
    return spark.parallelize(List.of(0, 0, 1, 1), 1).mapToPair(key -> new Tuple2<>(key, new double[] {key}))
        .reduceByKey((one, other) -> new double[] {Math.random()}, 2).keys();
  }

  public static List<Integer> read(JavaRDD<Integer> keys, int partition) {
    return keys.collectPartitions(new int[] {partition})[0];
  }
}
