<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.swarmjigsaw</groupId>
    <artifactId>jigsaw-parent</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>jigsaw-robot</artifactId>
  <description>Real robots' feeds and logs: JSON lines, MAVLink and recorded tracks</description>

  <dependencies>
    <dependency>
      <groupId>org.swarmjigsaw</groupId>
      <artifactId>jigsaw-agent</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.swarmjigsaw</groupId>
      <artifactId>jigsaw-files</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.dronefleet.mavlink</groupId>
      <artifactId>mavlink</artifactId>
      <version>1.1.11</version>
    </dependency>
    <dependency>
      <groupId>org.swarmjigsaw</groupId>
      <artifactId>jigsaw-agent</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.swarmjigsaw</groupId>
      <artifactId>jigsaw-simhost</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
