import java.util.Iterator;
import java.util.List;
import org.apache.spark.api.java.function.FlatMapFunction;
import org.apache.spark.sql.Row;

/** Gives the id of a partition's first row, and abandons the other rows. */
public class First implements FlatMapFunction<Iterator<Row>, Long> {
  public Iterator<Long> call(Iterator<Row> rows) {
    return (rows.hasNext() ? List.of(rows.next().getLong(0)) : List.<Long>of()).iterator();
  }
}
