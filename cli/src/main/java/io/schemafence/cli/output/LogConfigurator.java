package io.schemafence.cli.output;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.spi.ContextAwareBase;
import org.slf4j.LoggerFactory;

/**
 * Sends logs to stderr. Libraries log warnings; schemafence logs at {@code $SCHEMAFENCE_LOG_LEVEL}, by default INFO in
 * a service and WARN in other commands. The system property {@code logback.configurationFile} replaces all of this.
 */
public final class LogConfigurator extends ContextAwareBase implements Configurator {
    private static final String PATTERN =
            "%d{\"yyyy-MM-dd'T'HH:mm:ss.SSSX\",UTC} %-5level %logger{0} %replace(%mdc ){'^ $',''}%msg%n";

    public static void enableServiceLogs() {
        setProductLevel((LoggerContext) LoggerFactory.getILoggerFactory(), Level.INFO);
    }

    @Override
    public ExecutionStatus configure(LoggerContext loggerContext) {
        if (System.getProperty("logback.configurationFile") != null) {
            return ExecutionStatus.INVOKE_NEXT_IF_ANY;
        }
        PatternLayoutEncoder encoder = new PatternLayoutEncoder();
        encoder.setContext(loggerContext);
        encoder.setPattern(PATTERN);
        encoder.start();
        ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
        appender.setContext(loggerContext);
        appender.setTarget("System.err");
        appender.setEncoder(encoder);
        appender.start();
        Logger root = loggerContext.getLogger(Logger.ROOT_LOGGER_NAME);
        root.addAppender(appender);
        root.setLevel(Level.WARN);
        loggerContext.getLogger("com.datastax").setLevel(Level.ERROR);
        setProductLevel(loggerContext, Level.WARN);
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }

    private static void setProductLevel(LoggerContext loggerContext, Level defaultLevel) {
        loggerContext
                .getLogger("io.schemafence")
                .setLevel(Level.toLevel(System.getenv("SCHEMAFENCE_LOG_LEVEL"), defaultLevel));
    }
}
