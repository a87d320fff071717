import java.util.concurrent.CountDownLatch;

/** Holds a starting driver just before it loads the plug-in, where it has no lock that others need. */
public class Gate extends ClassLoader {
  static {
    registerAsParallelCapable();
  }

  private final CountDownLatch opened = new CountDownLatch(1);
  private volatile boolean isReached;

  /** Becomes the calling thread's loader. */
  public Gate() {
    super(Thread.currentThread().getContextClassLoader());
    Thread.currentThread().setContextClassLoader(this);
  }

  public boolean isReached() {
    return isReached;
  }

  public void open() {
    opened.countDown();
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (name.endsWith(".KeelringShuffleDataIO")) {
      isReached = true;
      try {
        opened.await();
      } catch (InterruptedException why) {
        throw new ClassNotFoundException(name, why);
      }
    }
    return super.loadClass(name, resolve);
  }
}
