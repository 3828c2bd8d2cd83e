<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.schemafence</groupId>
    <artifactId>schemafence</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>schemafence-manager</artifactId>
  <description>Backup and restore procedures, schedule, REST API, metrics and web page</description>

  <properties>
    <!-- The simulations search for their planted bugs one seed at a time. -->
    <unit.fork.count>0.25C</unit.fork.count>
    <!-- Otherwise each fork's simulations start a thread for every core, and starve the tests of other modules. -->
    <unit.jvm.flags>-XX:ActiveProcessorCount=8 -XX:+UseParallelGC</unit.jvm.flags>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.schemafence</groupId>
      <artifactId>schemafence-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.schemafence</groupId>
      <artifactId>schemafence-repository</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.javalin</groupId>
      <artifactId>javalin</artifactId>
      <version>7.3.0</version>
    </dependency>
    <dependency>
      <groupId>io.micrometer</groupId>
      <artifactId>micrometer-registry-prometheus</artifactId>
      <version>1.18.0</version>
    </dependency>
    <dependency>
      <groupId>com.cronutils</groupId>
      <artifactId>cron-utils</artifactId>
      <version>9.2.1</version>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcpkix-jdk18on</artifactId>
      <version>1.87</version>
    </dependency>
    <dependency>
      <groupId>io.schemafence</groupId>
      <artifactId>schemafence-junit</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
