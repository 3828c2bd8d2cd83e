package io.schemafence.cli.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import org.junit.jupiter.api.Test;

class StatusCommandTest {
    @Test
    void problemsOfAWholeRackHideNoOther() {
        ArrayNode problems = JsonNodeFactory.instance.arrayNode();
        for (int number = 1; number <= 40; number++) {
            problems.addObject()
                    .put("code", "node_down")
                    .put("message", "Node " + number)
                    .put("remedy", "Start it");
        }
        problems.addObject()
                .put("code", "manager_down")
                .put("message", "Manager 1")
                .put("remedy", "Start it");

        assertThat(StatusCommand.renderProblems(problems).lines())
                .hasSize(9)
                .startsWith("Problem: Node 1 [node_down]")
                .endsWith(
                        "Problem: Node 5 [node_down]",
                        "Problem: 35 more, which --json lists [node_down]",
                        " Remedy: Start it",
                        "Problem: Manager 1 [manager_down]",
                        " Remedy: Start it");
    }
}
