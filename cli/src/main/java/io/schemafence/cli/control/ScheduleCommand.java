package io.schemafence.cli.control;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.cli.client.ApiCall;
import io.schemafence.cli.output.JsonTrees;
import picocli.CommandLine.Command;

@Command(
        name = "schedule",
        description = "Pause or resume scheduled backups.",
        subcommands = {ScheduleCommand.PauseSchedules.class, ScheduleCommand.ResumeSchedules.class})
final class ScheduleCommand {
    private static ApiCall createPauseCall(boolean paused) {
        return ApiCall.of("PUT", "schedule").withBody(JsonTrees.createObject().put("paused", paused));
    }

    @Command(name = "pause", description = "Start no scheduled backup, on any manager. Running backups continue.")
    static final class PauseSchedules extends SingleCallCommand {
        @Override
        ApiCall createCall() {
            return createPauseCall(true);
        }

        @Override
        String renderResponse(JsonNode response) {
            return "Schedules are paused.";
        }
    }

    @Command(name = "resume", description = "Start scheduled backups again.")
    static final class ResumeSchedules extends SingleCallCommand {
        @Override
        ApiCall createCall() {
            return createPauseCall(false);
        }

        @Override
        String renderResponse(JsonNode response) {
            return "Schedules are active.";
        }
    }
}
