<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.shredlog</groupId><artifactId>shredlog</artifactId><version>0.7.0-SNAPSHOT</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>shredlog-planted-fault</artifactId>
  <description>For tests only: makes a backfill go wrong, to show that the audit notices.</description>

  <dependencies>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-env</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-records</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-sealing</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-partitions</artifactId><version>${project.version}</version></dependency>
  </dependencies>
</project>
