import java.io.Serializable;
import java.util.List;
import org.apache.spark.api.java.JavaSparkContext;
import scala.Tuple2;

/** A chain that is too long to serialize. Spark never has to, since only its length is shuffled. */
public record Deep(int length, Deep rest) implements Serializable {
  public static int sumOfLengths(JavaSparkContext spark, int length) {
    return spark.parallelize(List.of(0, 1), 2)
        .mapToPair(key -> new Tuple2<>(key, chain(length)))
        .aggregateByKey(0, (sum, chain) -> sum + chain.length, Integer::sum)
        .values()
        .reduce(Integer::sum);
  }

  private static Deep chain(int length) {
    Deep chain = null;
    for (int link = 1; link <= length; link++) chain = new Deep(link, chain);
    return chain;
  }
}
