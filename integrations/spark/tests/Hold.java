import java.nio.file.Files;
import java.nio.file.Path;

/** A query calls this through `reflect`, to hold a task at one row for as long as a file exists. */
public class Hold {
  public static String at(String gate, long row) throws Exception {
    if (Files.exists(Path.of(gate))) Files.writeString(Path.of(gate + "-" + row), "");
    while (Files.exists(Path.of(gate))) Thread.sleep(20);
    return "";
  }

  public static boolean exists(String file) {
    return Files.exists(Path.of(file));
  }
}
