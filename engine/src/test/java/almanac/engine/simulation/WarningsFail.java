package almanac.engine.simulation;

import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/** The engine warns only of bugs, damage and lasting trouble, so any other warning fails the simulation. Its other messages go into the trace. */
public final class WarningsFail implements SLF4JServiceProvider {
    @Override
    public ILoggerFactory getLoggerFactory() {
        return _ -> new Log();
    }

    @Override
    public IMarkerFactory getMarkerFactory() {
        return new BasicMarkerFactory();
    }

    @Override
    public MDCAdapter getMDCAdapter() {
        return new NOPMDCAdapter();
    }

    @Override
    public String getRequestedApiVersion() {
        return "2.0";
    }

    @Override
    public void initialize() {}

    /** A bug that a test has put in on purpose. */
    static final class Planted extends Error {
        private static final long serialVersionUID = 1L;
    }

    private static final class Log extends LegacyAbstractLogger {
        private static final long serialVersionUID = 1L;

        @Override
        protected void handleNormalizedLoggingCall(
                Level level, Marker marker, String pattern, Object[] arguments, Throwable cause) {
            if (World.current() == null) {
                return;
            }
            String message = MessageFormatter.basicArrayFormat(pattern, arguments);
            boolean expected = pattern.contains("keeps failing")
                    || (World.current().hasDamage
                            && (pattern.contains("damaged") || pattern.contains("no longer has all")))
                    || cause instanceof Planted;
            if (level.toInt() >= Level.WARN.toInt() && !expected) {
                World.current().fail(new AssertionError(message + ": " + cause, cause));
            } else {
                World.current().note("log", message);
            }
        }

        @Override
        protected String getFullyQualifiedCallerName() {
            return null;
        }

        @Override
        public boolean isTraceEnabled() {
            return false;
        }

        @Override
        public boolean isDebugEnabled() {
            return true;
        }

        @Override
        public boolean isInfoEnabled() {
            return true;
        }

        @Override
        public boolean isWarnEnabled() {
            return true;
        }

        @Override
        public boolean isErrorEnabled() {
            return true;
        }
    }
}
