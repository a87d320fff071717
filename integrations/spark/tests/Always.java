/** Stands for a driver that always has pages on their way back, as beside a stream of small queries. */
public class Always extends scala.runtime.AbstractFunction0<Object> {
  @Override
  public Object apply() {
    return true;
  }
}
