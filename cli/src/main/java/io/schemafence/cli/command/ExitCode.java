package io.schemafence.cli.command;

/** The exit codes of every command. Scripts depend on them. */
public final class ExitCode {
    public static final int SUCCESS = 0;
    /** The command failed or was refused. */
    public static final int FAILURE = 1;
    /** The arguments or the configuration are wrong. */
    public static final int USAGE = 2;
    /** A backup saved data, but is data-only or incomplete. */
    public static final int NOT_RESTORABLE = 3;

    private ExitCode() {}
}
